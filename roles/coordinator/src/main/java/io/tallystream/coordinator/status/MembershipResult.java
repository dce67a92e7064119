package io.tallystream.coordinator.status;

/**
 * The state of a request to change the logged configuration. The caller repeats the request while
 * it is pending.
 *
 * @param refusal why the request cannot succeed, or the empty string
 */
public record MembershipResult(boolean done, String refusal) {
  public static final MembershipResult DONE = new MembershipResult(true, "");
  public static final MembershipResult PENDING = new MembershipResult(false, "");

  public static MembershipResult refuse(String reason) {
    return new MembershipResult(false, reason);
  }
}
