# An import waited for ever for a paused node

An independent test of files found it. A `COPY` had no time limit, and a URL's hosts shared one for connecting. Commands now try each host in turn, and ask their node for a sign of life: it must close an empty connection. The loader then goes to the next node, and other commands warn. `test_an_import_goes_round_a_paused_node` shows it.
