"""Makes SQL that aims at depth, at blow-up and at running long. A seed decides all of it.

A grammar gives well-typed queries in which one construct is repeated, nested or given a huge number.
Mutation then splices and repeats their tokens, and those of the known statements, without regard
to grammar. Some queries stay small on purpose: those are the ones that a node runs by itself.
"""

import random
import re

from . import statements

MAX_BYTES = 900_000
NUMBERS = [0, 1, -1, 7, 255, 4096, 65_537, 10**6, 2**31 - 1, 10**10, 2**63 - 1]

#: For each type, the forms that give it. A capital in braces stands for an expression of that type:
#: Number, Text, Boolean, Moment or Array. `{I}` is a whole number, and `{L}` a long constant text.
FORMS = {
    "N": """{N} + {N} ; {N} * {N} ; {N} / {N} ; -({N}) ; abs({N}) ; sin({N}) ; power({N}, {I})
        ; greatest({N}, {N}) ; coalesce({N}, {N}) ; nullif({N}, {N}) ; length({T}) ; strpos({T}, {T})
        ; CASE WHEN {B} THEN {N} ELSE {N} END ; CASE {N} WHEN {N} THEN {N} END ; ({N})::text::float8
        ; round(({N})::numeric, {I}) ; power(({N})::numeric, {I}) ; ({N})::numeric * ({N})::numeric
        ; extract(epoch FROM {M}) ; cardinality({A}) ; ({A})[{I}] ; (SELECT max({N}) FROM r)
        ; factorial({I}) ; width_bucket({N}, 0, 1, {I}) ; regexp_count({T}, {T})""",
    "T": """{T} || {T} ; concat({T}, {T}) ; {T} || {L} ; repeat({T}, {I}) ; lpad({T}, {I}, {T})
        ; replace({T}, 'k', {T}) ; regexp_replace({T}, '', {T}, 'g') ; upper({T}) ; md5({T})
        ; translate({T}, {L}, {T}) ; btrim({T}, {L}) ; substr({T}, 1, {I}) ; split_part({T}, {T}, {I})
        ; encode(({T})::bytea, 'hex') ; to_char({M}, {T}) ; ({N})::text ; ({A})::text
        ; array_to_string({A}, {T}) ; format('%s%s', {T}, {T}) ; CASE WHEN {B} THEN {T} ELSE {L} END""",
    "B": r"""{B} AND {B} ; {B} OR {B} ; NOT {B} ; {N} < {N} ; {T} = {T} ; ({B}) IS NOT NULL
        ; ({B}) BETWEEN false AND true ; ({B}) IS DISTINCT FROM ({B}) ; {N} IN ({N}, {N}) ; {N} = ANY ({A})
        ; {T} LIKE {T} ; {T} ILIKE '%k_%k_%k_%z' ; {T} ~ {T} ; {T} ~ '(k*)*z' ; {T} ~ '((\w{{50}}){{50}}){{50}}'
        ; {T} SIMILAR TO {T} ; {M} < {M} ; EXISTS (SELECT 1 FROM r WHERE {B}) ; {N} IN (SELECT {N} FROM r)""",
    "M": """{M} + interval '1 day' ; date_trunc('hour', {M}) ; to_timestamp({N}) ; greatest({M}, {M})
        ; date_bin('1 microsecond', {M}, timestamptz '2000-01-01') ; ({M})::text::timestamptz
        ; {M} AT TIME ZONE 'Asia/Tokyo' AT TIME ZONE 'UTC'""",
    "A": """{A} || {A} ; ARRAY[{N}, {N}] ; array_append({A}, {N}) ; array_fill({N}, ARRAY[{I}])
        ; (SELECT array_agg({N}) FROM r) ; ARRAY(SELECT n::float8 FROM generate_series(1, {I}) AS g(n))""",
}
FORMS = {ty: [form.strip() for form in re.split(r"\s;\s", forms)] for ty, forms in FORMS.items()}
LEAVES = {"N": ["v", "v", "2.5"], "T": ["k", "k", "'k'"], "B": ["v > 9"], "M": ["time"], "A": ["ARRAY[v]"]}

#: Each reads `{R}`, which has the columns of `r`, and has those columns itself.
RELATIONS = [
    "SELECT {M} AS time, {T} AS k, ({N})::float8 AS v FROM {R} AS t",
    "SELECT * FROM {R} AS t WHERE {B}",
    "SELECT * FROM {R} AS t UNION ALL SELECT * FROM {R} AS t",
    "SELECT * FROM {R} AS t EXCEPT SELECT * FROM r",
    "SELECT DISTINCT * FROM {R} AS t",
    "SELECT * FROM {R} AS t ORDER BY {N}, {T} LIMIT {I}",
    "SELECT a.time, a.k || b.k AS k, b.v FROM {R} AS a JOIN r AS b ON a.k = b.k",
    "SELECT a.time, b.k, b.v FROM {R} AS a LEFT JOIN r AS b ON b.time <= a.time",
    "SELECT time, k, n::float8 AS v FROM {R} AS t, generate_series(1, {I}) AS g(n)",
    "SELECT time, k, unnest({A}) AS v FROM {R} AS t",
    "SELECT max(time) AS time, string_agg({T}, {T}) AS k, {G} AS v FROM {R} AS t GROUP BY {N}",
    "SELECT time, k, {G} AS v FROM {R} AS t GROUP BY CUBE (time, k, {N})",
    "SELECT time, k, {G} OVER (ORDER BY {N} ROWS BETWEEN {I} PRECEDING AND UNBOUNDED FOLLOWING) AS v FROM {R} AS t",
    "WITH RECURSIVE t AS (SELECT * FROM {R} AS t UNION ALL SELECT time, {T}, v FROM t) SELECT * FROM t",
]
AGGREGATES = [
    "sum({N})", "stddev({N})", "count(DISTINCT {T})", "median({N})", "last(v, {M})", "min({N}) FILTER (WHERE {B})",
    "approx_percentile_cont({N}, 0.5)",
]  # fmt: skip
#: Each puts `{*}`, a long list, somewhere.
LISTS = [
    ("SELECT {*} FROM r", "{N}"),
    ("SELECT k, {*} FROM r WHERE k = 'k1' GROUP BY 1", "{G}"),
    ("SELECT count(*) FROM r WHERE v IN ({*})", "{I}"),
    ("SELECT count(*) FROM r WHERE k IN ({*})", "{T}"),
    ("SELECT count(*) FROM r GROUP BY CUBE ({*})", "v + {I}"),
    ("SELECT count(*) FROM r GROUP BY ROLLUP ({*})", "{T}"),
    ("SELECT k FROM r ORDER BY {*} LIMIT {I}", "{T}"),
    ("SELECT concat({*}) FROM r", "{T}"),
    ("SELECT count(*) FROM {*}", "r AS t{I}"),
    ("SELECT * FROM (VALUES {*}) AS t", "({I})"),
]
#: What a dashboard would send, which is what a node may run by itself.
PANELS = [
    "SELECT {N}, {T} FROM r WHERE k = 'k1'",
    "SELECT {T}, {G} FROM r WHERE time > now() - interval '1 day' GROUP BY 1",
    "SELECT count(*) FROM r WHERE {B}",
    "SELECT {N}, {T} FROM (SELECT date_bin('1 millisecond', time, timestamptz '2000-01-01') AS time, k, "
    "avg(v) AS v FROM r WHERE k <> 'x' GROUP BY 1, 2) AS t ORDER BY 2",
]
TOKEN = re.compile(r"'[^']*'|\w+|\S")
SLOT = re.compile(r"(?<!\{)\{([A-Z])\}")


class Fuzzer:
    def __init__(self, seed):
        self.random = random.Random(seed)

    def statement(self):
        makers = [self.tower, self.panel, self.pipeline, self.wide, self.mutant]
        return self.random.choice(makers)()[:MAX_BYTES]

    def size(self, most):
        """A number whose logarithm is spread evenly."""
        return int(most ** self.random.random())

    def fill(self, form, depth, **given):
        def slot(match):
            ty, choice = match[1], self.random.choice
            if ty in given:
                return given[ty]
            if ty == "I":
                return str(choice([choice(NUMBERS), self.size(10**7)]))
            if ty == "L":
                return "'" + choice(["k", "%k", "é", "k|"]) * self.size(100_000) + "'"
            if ty == "G":
                return self.fill(choice(AGGREGATES), depth, **given)
            if depth == 0 or self.random.random() < 0.3:
                return choice(LEAVES[ty])
            return f"({self.fill(choice(FORMS[ty]), depth - 1)})"

        return SLOT.sub(slot, form).replace("{{", "{").replace("}}", "}")

    def nested(self, ty, most):
        """One form, put inside itself again and again: in one of its places, or in all."""
        form = self.random.choice([form for form in FORMS[ty] if f"{{{ty}}}" in form])
        form = self.fill(form.replace(f"{{{ty}}}", "@", self.random.choice([1, 1, 9])), 0)
        form = self.random.choice([f"({form})", form])
        sql = LEAVES[ty][0]
        for _ in range(self.size(most)):
            if len(sql) * form.count("@") + len(form) > MAX_BYTES // 2:
                break
            sql = form.replace("@", sql)
        return sql

    def tower(self):
        ty = self.random.choice("NTBMA")
        form = self.random.choice(["SELECT @ FROM r", "SELECT count(*) FROM r WHERE (@) IS NULL"])
        return form.replace("@", self.nested(ty, 3000))

    def panel(self):
        towers = {ty: f"({self.nested(ty, 30)})" for ty in "NTB" if self.random.random() < 0.5}
        return self.fill(self.random.choice(PANELS), 2, **towers)

    def pipeline(self):
        forms = [self.fill(form, 1, R="@") for form in self.random.sample(RELATIONS, self.size(4))]
        steps = ["s0 AS (SELECT * FROM r)"]
        for n in range(self.size(60)):
            steps.append(f"s{n + 1} AS ({forms[n % len(forms)].replace('@', f's{n}')})")
        return f"WITH {', '.join(steps)} SELECT count(*), max(k), max(v) FROM s{len(steps) - 1}"

    def wide(self):
        form, item = self.random.choice(LISTS)
        items, room = [], MAX_BYTES // 2
        for _ in range(self.size(30_000)):
            items.append(self.fill(item, 1))
            if (room := room - len(items[-1])) < 0:
                break
        return self.fill(form, 1).replace("{*}", ", ".join(items))

    def mutant(self):
        known = [sql for kind in statements.KINDS.values() for sql in kind.values()]
        tokens, others = (
            TOKEN.findall(self.random.choice([self.pipeline(), self.panel(), self.random.choice(known)[:3000]]))
            for _ in range(2)
        )
        for _ in range(self.size(4)):
            at, start = self.random.randrange(len(tokens)), self.random.randrange(len(others))
            length = self.size(8)
            piece = self.random.choice([tokens[at : at + length], others[start : start + length]])
            times = min(self.size(50_000), MAX_BYTES // len(" ".join(piece) + " "))
            numbered = [str(self.random.choice(NUMBERS)) if it.isdigit() else it for it in piece]
            tokens[at : at + self.random.randrange(2)] = self.random.choice([piece * times, numbered])
        return " ".join(tokens).replace("| |", "||").replace(": :", "::").replace("< =", "<=")
