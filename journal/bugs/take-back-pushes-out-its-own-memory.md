# Taking back pushed out the orders that it needs

**Found** by a tester (a model), before any release had it.

**How it showed.** With over 10,000 ranges to leave, `take-back` refused for good, and 0 of 100 confirmed points returned.

**Cause.** It saves an order for each range that it leaves. The state remembers 10,000 orders, and `take-back` stops once a delete may be forgotten.

**Fix.** Such an order is obeyed, and not remembered. It exists only at level 4.

**Cost.** `history` does not list those ranges. `take-back` still names their objects.

**Test.** `TestWhatIsLeftBehindPushesOutNoOrder`.
