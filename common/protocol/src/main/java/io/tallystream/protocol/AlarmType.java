package io.tallystream.protocol;

import io.tallystream.protocol.proto.Alarm;

/**
 * A kind of alarm, declared as a constant beside the code that detects it.
 *
 * @param code stable, in snake case
 * @param nextStep what the operator should do, as a sentence. It quotes each command whole, except
 *     for --directory. The alarm's subject replaces <code>{subject}</code>.
 */
public record AlarmType(String code, String nextStep) {
  /** Returns an alarm about {@code subject}, which is empty for the whole cluster. */
  public Alarm createAlarm(String subject, String cause) {
    return Alarm.newBuilder()
        .setCode(code)
        .setSubject(subject)
        .setCause(cause)
        .setNextStep(nextStep.replace("{subject}", AlarmCommands.quoteArgument(subject)))
        .build();
  }
}
