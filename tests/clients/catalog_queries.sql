-- Queries of the catalog, whose columns, types and rows must be those of a real PostgreSQL. test_catalog.py creates
-- the tables. `mine` stands for a condition that a row of pg_class, called `c`, is in the schema public.

-- What is said of tables.
SELECT relname, relkind, relnatts, relhasindex, relpersistence, relispartition FROM pg_class c WHERE mine ORDER BY 1;
SELECT c.oid::regclass::text, attname, attnum, format_type(atttypid, atttypmod), attlen, attbyval, attalign, attcollation
  FROM pg_attribute JOIN pg_class c ON c.oid = attrelid WHERE mine AND attnum > 0 ORDER BY 1, attnum;
SELECT pg_get_indexdef(indexrelid), pg_get_indexdef(indexrelid, 0, true), pg_get_indexdef(indexrelid, 2, true), indkey,
  indkey[0], array_lower(indkey, 1), array_upper(indkey, 1), indcollation, indisunique FROM pg_index, pg_class c
  WHERE c.oid = indrelid AND mine ORDER BY 1;
SELECT conname, conkey, pg_get_constraintdef(k.oid) FROM pg_constraint k JOIN pg_class c ON c.oid = conrelid
  WHERE mine AND contype = 'p' ORDER BY 1;
SELECT * FROM pg_tables WHERE schemaname = 'public' ORDER BY tablename;
SELECT * FROM pg_indexes WHERE schemaname = 'public' ORDER BY indexname;
SELECT * FROM information_schema.tables WHERE table_schema = 'public' ORDER BY table_name;
SELECT * FROM information_schema.columns WHERE table_schema = 'public' ORDER BY table_name, ordinal_position;
SELECT * FROM information_schema.table_constraints JOIN information_schema.key_column_usage
  USING (constraint_catalog, constraint_schema, constraint_name, table_catalog, table_schema, table_name)
  WHERE constraint_type = 'PRIMARY KEY' AND table_schema = 'public' ORDER BY table_name, ordinal_position;
SELECT oid, typname, typlen, typcategory, typelem, typarray, typinput::text, typreceive::text, typcollation, oid::regtype::text
  FROM pg_type WHERE typname IN ('bool', 'int2', '_int8', 'float8', 'text', '_text', 'name', 'timestamptz', 'numeric', 'oidvector') ORDER BY 1;

-- Names and oids.
SELECT '"Odd ""one"""'::regclass::text, 'PUBLIC.readings'::regclass::text, 'pg_class'::regclass::oid, to_regclass('nowhere')::text,
  'information_schema.columns'::regclass::text, 'int'::regtype::oid, 'double precision[]'::regtype::text, 0::regclass::text;
SELECT 'nowhere'::regclass;
SELECT 'nothing'::regtype;
SELECT c.oid::regclass || '!', concat(relnamespace::regnamespace, '.', relname), pg_get_userbyid(relowner), c.tableoid,
  pg_table_is_visible(c.oid), has_table_privilege(c.oid, 'select'), pg_typeof(relkind)::text FROM pg_class c WHERE mine ORDER BY 1;
SELECT '{text,int4}'::regtype[]::oid[], array_to_string(ARRAY[25, 701]::oid[]::regtype[], '/'), parse_ident('A."B"');

-- Subqueries, in every place.
SELECT relname, (SELECT attname FROM pg_attribute WHERE attrelid = c.oid AND attnum = 2),
  ARRAY(SELECT attname::text FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0 ORDER BY attname DESC LIMIT 3),
  CASE WHEN EXISTS (SELECT 1 FROM pg_index WHERE indrelid = c.oid) THEN 'keyed' END FROM pg_class c WHERE mine ORDER BY 1;
SELECT relname, a.attname FROM pg_class c LEFT JOIN pg_attribute a ON a.attrelid = c.oid
  AND a.attnum = (SELECT max(attnum) FROM pg_attribute WHERE attrelid = c.oid AND atttypid = 'float8'::regtype) WHERE mine ORDER BY 1;
SELECT relname FROM pg_class c WHERE mine AND c.oid NOT IN (SELECT indrelid FROM pg_index)
  ORDER BY (SELECT count(*) FROM pg_attribute WHERE attrelid = c.oid AND EXISTS (SELECT 1 WHERE attnum BETWEEN 1 AND c.relnatts));
SELECT (SELECT relname FROM pg_class c WHERE mine);
SELECT relname, last.* FROM pg_class c, LATERAL (SELECT attname FROM pg_attribute WHERE attrelid = c.oid ORDER BY attnum DESC LIMIT 2) last
  WHERE mine ORDER BY 1, 2;
SELECT 1 IN (SELECT NULL::int), 1 = ANY (ARRAY[2, NULL]), 1 <> ALL ('{}'::int[]), 'a' LIKE ANY (ARRAY['b', 'a%']) OR true, NULL::int IN (1)
  FROM pg_database WHERE datname = current_database();

-- Joins.
SELECT c.relname, i.relname, am.amname FROM pg_class c
  LEFT JOIN (pg_index x JOIN pg_class i ON i.oid = x.indexrelid JOIN pg_am am ON am.oid = i.relam) ON x.indrelid = c.oid WHERE mine ORDER BY 1;
SELECT c.relname, x.indnatts FROM pg_index x RIGHT JOIN pg_class c ON x.indrelid = c.oid AND x.indnatts > 3 WHERE mine ORDER BY 1;
SELECT c.relname FROM pg_class c LEFT JOIN pg_index x ON x.indrelid = c.oid LEFT JOIN pg_class i ON i.oid = x.indexrelid
  WHERE mine AND i.relname IS NULL ORDER BY 1;
SELECT count(*) FROM pg_class c LEFT JOIN pg_index x ON x.indrelid = c.oid WHERE mine AND x.indnatts = 6;
SELECT oid FROM pg_class, pg_type;
SELECT nothing FROM pg_class;
SELECT * FROM pg_catalog.pg_nothing;

-- Functions that return sets.
SELECT conname, unnest(conkey), generate_subscripts(conkey, 1), generate_series(1, 2) FROM pg_constraint
  WHERE conrelid = 'readings'::regclass AND contype = 'p';
SELECT k.* FROM pg_index, unnest(indkey) WITH ORDINALITY AS k(attnum, place) WHERE indrelid = 'readings'::regclass ORDER BY 2 DESC;
SELECT (information_schema._pg_expandarray(indkey)).n, (information_schema._pg_expandarray(indkey)).x, generate_subscripts(indkey, 1)
  FROM pg_index WHERE indrelid = '"Odd ""one"""'::regclass;

-- Groups, windows and sets of rows.
SELECT relname, count(*), count(DISTINCT atttypid), sum(attnum), min(attname::text), bool_and(attnum < 7),
  string_agg(attname, ', ' ORDER BY attnum DESC), array_agg(attnum ORDER BY attname) FILTER (WHERE attlen < 0)
  FROM pg_class c JOIN pg_attribute ON attrelid = c.oid WHERE mine AND attnum > 0 GROUP BY c.oid HAVING count(*) > 2 ORDER BY 1;
SELECT upper(relkind::text) AS kind, count(*) FROM pg_class c WHERE mine GROUP BY kind ORDER BY count(*), 1;
SELECT count(*), max(relnatts), array_agg(relname::text) FROM pg_class WHERE false;
SELECT relname, count(*) FROM pg_class;
SELECT attname, row_number() OVER (PARTITION BY atttypid ORDER BY attname), rank() OVER (ORDER BY attlen DESC), dense_rank() OVER (ORDER BY attlen)
  FROM pg_attribute WHERE attrelid = 'readings'::regclass AND attnum > 0 ORDER BY 1;
SELECT DISTINCT ON (atttypid) attname, nullif(attlen, -1) AS length FROM pg_attribute WHERE attrelid = 'readings'::regclass AND attnum > 0
  ORDER BY atttypid, attname DESC;
SELECT nullif(attlen, -1) AS length FROM pg_attribute WHERE attrelid = 'readings'::regclass AND attnum > 0 ORDER BY 1 DESC NULLS LAST OFFSET 1 LIMIT 2;
(SELECT relname::text, NULL FROM pg_class c WHERE mine UNION SELECT 'extra', 1 UNION SELECT 'readings', NULL::int) EXCEPT VALUES ('extra', 1) ORDER BY 1;
WITH RECURSIVE chain(oid, depth) AS (SELECT '_text'::regtype::oid, 0 UNION ALL SELECT typelem, depth + 1 FROM chain JOIN pg_type USING (oid) WHERE typelem <> 0),
  named AS (SELECT oid::regtype::text AS name, depth FROM chain) SELECT * FROM named ORDER BY depth;

-- What the evaluator leaves to the planner.
SELECT tablename::text, indexname::text, count(*) OVER (), lag(tablename::text) OVER (ORDER BY tablename) FROM pg_tables FULL JOIN pg_indexes
  USING (schemaname, tablename) WHERE schemaname = 'public' ORDER BY 1;

-- Expressions.
SELECT (indkey::int2[])[0], indkey[1:2]::text, array_position(indkey, 2::int2), extract(year FROM now()) > 2000,
  substring(indkey::text FOR 3), regexp_split_to_table('a b', ' ') FROM pg_index WHERE indrelid = 'readings'::regclass;
SELECT sum(relnatts::bigint), 'trigger'::regtype::oid FROM pg_class c WHERE mine AND relkind = ANY ('{r,v}');
SELECT relname ~ '^read', relname OPERATOR(pg_catalog.!~) 'key$', relname ILIKE 'READ/_%' ESCAPE '/', relname SIMILAR TO '%(key|ings)',
  substring(relname FROM 2 FOR 3), trim(BOTH 'r' FROM relname), position('a' IN relname), relnatts & 2, -relnatts * 2 + 1,
  coalesce(NULL, relname), greatest(relnatts, 5, NULL), relkind IS DISTINCT FROM 'r', json_build_object('a', relname, 'b', relnatts > 3, 'c', NULL)
  FROM pg_class c WHERE mine ORDER BY relname COLLATE "C";
SELECT 2147483647 + relnatts FROM pg_class;
SELECT 1 / (relnatts - relnatts) FROM pg_class;
