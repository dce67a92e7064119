# The simulator rejected the alarm for a fork that it had injected

Seed 450 failed `AlarmsAreJustified` with "The history has forked". The check was wrong, and the product was right.

**Cause.** The fork was real: `ForkPhase` had rolled the only coordinator and the only ledger node back from batch 110 to batch 86, and it requires this alarm.
The check accepted the alarm only with two or more damaged failure domains, and the phase marks the domain of every current node as damaged.
In this seed, a resize had replaced `ledger-0` in `domain-1` by `ledger-1` in `domain-0`, so all three nodes shared one domain.

**Fix.** `ForkPhase` records that it has injected a fork, and the check accepts this one alarm until the phase ends. Every other alarm, and this alarm outside the phase, has the same rule as before.
With two or more domains, the phase already justified it.

**Test.** `bin/simulate --seed 450` failed before the change and passes with it, including the recovery on the original disks and the comparison of the final totals.

**Cost.** None. The product is unchanged, and the simulator has no new event or random draw.
