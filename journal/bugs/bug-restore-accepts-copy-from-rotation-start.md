# A restore accepted a copy of the credentials from between steps 1 and 2 of a rotation

- **Found by** an independent, model-run test of recent fixes, at commit fbaac9bb.
- **Symptom.** After a rotation at feature level 4 and the finalization, the restored cluster issued with the retired authority. A retired credential could send, and a current one failed.
- **Cause.** The [check for a replaced authority](bug-restore-accepts-replaced-authority.md) accepted a copy that trusts the latest authority. Such a copy does, but issues with the previous one.
- **Fix.** The check compares only the copy's issuer.
- **Test.** `regressions/restore_accepts_copy_from_step_1_of_level_4_rotation.py`. Without the fix, the restore exited with 0.
- **Cost.** Such a copy is also refused during a rotation, once a coordinator uses the new authority. The error names the object whose deletion overrides that.
