# A paused policy was set with no word of its pause

**Found** by a tester (a model) that followed the manual as a new user.

**How it showed.** `policy retention` printed "keeps 1h of data" and exited with 0. The policy stayed paused, and nothing expired.

**Cause.** Setting a policy keeps its pause, and the command did not look.

**Fix.** It says that the policy is paused, and gives the command that resumes it.

**Cost.** One more call.

**Test.** `TestSettingAPausedPolicySaysThatItStaysPaused`.
