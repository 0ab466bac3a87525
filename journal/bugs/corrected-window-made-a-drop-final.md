# To correct the window of a rollup made its drop final

**Found** by a tester (a model): `corrected-window-makes-a-drop-final`.

**How it showed.** A dropped rollup was set again with the wrong window, and that was corrected. The drop could then never be undone, and 1,000 points were lost.

**Cause.** A rollup that replaces an empty one could not be undone, and so was an obstacle for good.

**Fix.** It keeps the policy that it replaces, and can be undone. One that still cannot, as below another rollup, is refused while it would block an order that hides rows.

**Cost.** Such a setting waits for the drop to be undone or final.

**Test.** `TestNoSettingOfARollupMakesADropFinal`.
