import asyncio
from datetime import UTC, datetime, timedelta

import asyncpg


async def main():
    now = datetime.now(UTC)
    rows = [(now, "north", "S001", "V90", f"T{n}", "asyncpg", n / 2) for n in range(100)]
    async with asyncpg.create_pool("postgresql://trefoil@127.0.0.1:5432/trefoil", min_size=1, max_size=1) as pool:
        await pool.executemany("INSERT INTO readings VALUES ($1, $2, $3, $4, $5, $6, $7)", rows[:50])
        await pool.copy_records_to_table("readings", records=rows[50:])
        sql = """SELECT count(*), array_agg(value ORDER BY value) FILTER (WHERE value < 2) FROM readings
                 WHERE sensor = ANY($1) AND time > now() - $2::interval"""
        print(await pool.fetchrow(sql, ["asyncpg"], timedelta(hours=1)))

asyncio.run(main())
