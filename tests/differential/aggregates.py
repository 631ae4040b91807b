"""Random continuous aggregates, of which random buckets are stored between the writes."""

from dataclasses import replace

import psycopg

from . import disguises, queries
from .table import moment
from .trial import Trial

AGGREGATES = 12
ROUNDS = 6


class AggregateTrial(Trial):
    """Each is read whole, at any snapshot and in any zone, and must give the oracle's answer to its query."""

    QUERIES = 120

    def run(self):
        with self.begun():
            self.aggregates = dict(self.create(number) for number in range(AGGREGATES))
            for round in range(ROUNDS):
                self.store_some()
                self.history.advance(self.writers, until=(round + 1) / ROUNDS)
                self.store_some()
                disguises.copy(self.writers[0], self.table)
                self.take_snapshot()
                for number in range(round, self.QUERIES, ROUNDS):
                    self.try_query(number)
            self.writers[0].execute(f"DROP MATERIALIZED VIEW {', '.join(self.aggregates)}")
        return self.outcome

    def create(self, number):
        name = f"public.{self.table.name}_{number}"
        while True:
            query, bucket = queries.bucketed(self.random, self.table)
            if query.parameters:
                continue
            try:
                self.writers[0].execute(
                    f"CREATE MATERIALIZED VIEW {name} {disguises.continuous(bucket)} AS {query.sql}"
                )
                return name, query
            except psycopg.errors.FeatureNotSupported as error:
                if not any(it in str(error) for it in ("time zone", "now()", "array of floats")):
                    self.report(name, "UTC", query, error)

    def store_some(self):
        for name in self.random.sample(sorted(self.aggregates), AGGREGATES // 2):
            ends = [moment(time) for time in sorted(self.random.sample(self.table.times, 2))]
            ends = [self.random.choice([end, None]) for end in ends]
            self.random.choice(self.writers).execute(f"CALL refresh_continuous_aggregate('{name}', %s, %s)", ends)

    def draw_query(self, random, stamp, zone):
        name, query = random.choice(sorted(self.aggregates.items()))
        expected = self.oracle.ask(stamp, "UTC", query.oracle_sql) if query.oracle else None
        stored = f"SELECT 1 FROM system.continuous_aggregates WHERE 'public.' || view_name = '{name}' AND state = 'stored'"
        self.outcome.counts["aggregates read with stored buckets"] += self.writers[0].execute(stored).rowcount > 0
        return replace(query, sql=f"TABLE {name}"), expected
