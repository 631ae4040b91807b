# Prepared statements by Flight SQL, and writes and SQL by HTTP

## The problem

Flight SQL took only statements without parameters. Its JDBC driver prepares every statement, so it could run none, and ADBC failed on
parameters and on every metadata call, which pandas needs before it writes. HTTP took no data at all, although the collectors that read MQTT, Kafka and OPC UA all speak
InfluxDB's line protocol.

## Where a prepared statement lives

Flight SQL has no connections. A client prepares, binds, asks for a ticket and fetches in four separate calls.

- **On the node, under a random handle.** The node must then expire what clients forget to close, bound what each user holds, and get all
  four calls of a statement, which a load balancer does not promise.
- **In the handle itself.** The protocol lets the reply to a bind carry a new handle, so the handle can be the statement's text and its parameters. The
  node keeps nothing, and a ticket is good on any node. The price is that the statement is described twice, which the plan cache makes cheap, and
  that a query's parameters are limited to 1 MiB, since they travel with each call.

We built only the second. A handle grants nothing: each call logs in and is checked like any other, so it needs no signature.

Settings come as headers for the same reason. The protocol's session options would need a cookie and state behind it.

## What went wrong on the way

- ADBC fails a query whose rows have another schema than was announced, and that includes whether a column may be null. The planner
  can know more about that once parameters are bound. All columns of an answer are now declared nullable.
- The JDBC driver (18.3) puts a time's milliseconds into whatever unit the server asks for. We asked for microseconds, and its rows were saved in January 1970 without an
  error. The parameters' schema now asks for milliseconds. Other clients send their own types, and lose nothing by it.
- We guessed that large answers were slow by Flight because Arrow sends the buffers of string views again with each slice. They were not slow. For 800,000 rows of the
  example table, the three nodes used 0.15 to 0.24 CPU-seconds with views and 0.18 to 0.27 with plain strings, in five runs each on a loaded machine, in a build with little optimisation.
  Plain strings stay because every client reads them, and because the answer shrank from 77 to 54 MB.

## Tables are not created on first write

ADBC's ingest and InfluxDB both create what is missing. Here a table needs a primary key, and rows with equal keys replace one another. A guess,
such as the time and all text columns, would silently lose the rows of a table whose turbines are numbered. Line protocol does tell tags from fields, but its first line
need not have all of either, and columns cannot be added to a key. So both are refused, and the error for a line shows a `CREATE TABLE` that would fit it.

## Reading line protocol

The crate `influxdb-line-protocol` was read and not used. It splits a request into lines before it recognises comments, so a quote in a comment joins the lines
that follow, and it does not say in which line an error is. Our parser is 150 lines, and hands borrowed fields to the same builder as `COPY`, so the
rules for values are the same by every protocol. For 400,000 rows, the whole cluster used 0.88 CPU-seconds by line protocol and 0.56 by `COPY` (once, on a loaded machine).

InfluxDB merges the fields of points with one key, and some collectors rely on that by sending one field in each line. Merging with stored rows would make
every write a read as well, so we merge only within a request.

## Errors in a long HTTP answer

The status is sent before the rows, and an error may come after them. A trailer, or an error object at the end of the JSON, would be ignored by most clients, and CSV has no
place for one. So the first 256 KiB are held back, which lets nearly every error set the status, and a later error breaks the connection without the last chunk. Every HTTP client reports that.
