# An accepted setting ends the nodes

**Group.** Input was misread or not checked.

**Found by** a model tester, on 0.3.0.

**How it showed.** `--set early-split-bytes=0` ended the control group's leader with a division by zero. Five other values ended nodes, or left the
cluster unable to serve.

**Cause.** Only two settings were checked.

**Fix.** Each `Setting` has a least and a most value, and the command checks three rules between values. The bounds are wide: they refuse what can't
work, not what is slow.

**Test.** `SettingBoundsTest` has the refusals, and was written with the fix; the tester's script failed without it. `ExtremeSettingsTest` runs a
simulated cluster at both bounds of each setting, one at a time. It found four first bounds too wide.

**Cost.** None.
