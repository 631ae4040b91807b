# Two large policies failed every query of their user

**Found by** an independent test of rights.

**How it showed.** Two policies of 100 conditions each gave `54000`.

**Cause.** All of a user's conditions became one expression, which has the bounds of a client's.

**Fix.** A scope that is too large for that goes to the replicas as it is. That is slower for each series, so smaller ones stay expressions.

**Test.** `test_many_large_policies_give_just_their_rows` in `tests/rights/test_hidden_rows.py`.
