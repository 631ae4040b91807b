# Points of two InfluxDB buckets replaced one another

**Found by** a review of the manual.

**How it showed.** Two buckets sent one key. Both got 204, and one value was left.

**Cause.** The bucket was ignored.

**Fix.** The catalog notes for each bucket the tags' values that it has sent, before its points are saved. Where another may have a point, a line is judged as a rounded one is, and changes no stored value. A leader refuses a write if another bucket has been noted among its series since it was read, so two that begin at once lose nothing. An independent test showed that a node which was cut off for a moment escaped that check, by renewing its snapshot. The check no longer depends on that.

A tag or a schema for the bucket would keep both points, but would change the tables that collectors and dashboards already use, and a key cannot grow. One flag for a table would refuse the corrections of buckets that share no series.

**Cost.** The second point is refused, and so is a bucket's own correction in a shared series. Such writes wait until a replica has applied them. A new bucket or an early value of a tag takes a change of the catalog, and can have another's request judged again.

**Test.** tests/clients/test_influx_buckets.py.
