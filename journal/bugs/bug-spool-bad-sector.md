# One bad sector kept a spool from opening

An independent, model-run test of the clients made one sector of a spool unreadable. Every `connect` failed and nothing was billed, because recovery let the read error through.

The spool now sends the readable entries, reports the loss, and renames the file instead of deleting it. Keeping it in the log would resend its later entries at every start. An unreadable state file is ignored if the other is intact.

`SpoolTest.deliversAroundABadSectorAndKeepsItsFile` shows it.
