# A join of subqueries repeated a column's last value

**Found** by a tester (a model): the steps of a column were null, 7, 7, 7, 2, 2 for its two points, and their sum 25 for 9.

**Cause.** A call's type came from the group's first subquery alone. If that lacked the field, the type was unknown, and an empty step did not clear the last row's value.

**Fix.** The type is the first that is known among the group's members, and a value of no type is cleared too.

**Cost.** None.

**Test.** `TestAJoinOfSubqueriesIsNullWhereOneHasNoRow`.
