"""Steps that the tests of several files share, by subject. No test file imports another."""
