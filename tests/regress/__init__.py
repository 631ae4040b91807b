"""PostgreSQL's own regression files, as a source of queries that nobody here thought of.

The files are read from a checkout of PostgreSQL, and nothing of them is kept in this repository. Each
statement (`script`) runs on a real PostgreSQL. If it is a query, the tables that it names are copied
into Trefoil (`mirror`), and Trefoil's reply is held against PostgreSQL's.
"""
