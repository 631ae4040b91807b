# Prometheus' and OpenTelemetry's samples

## The problem

Both send samples that have a metric's name, some labels and one number. Neither has tables, and one exporter has hundreds of metrics.

## Options

| option | why not |
| --- | --- |
| A table for each metric | Each table has partitions, with their Raft groups and files. Lines make at most 1,000 tables, which a few exporters would use up. |
| A column for each metric | Metrics with different labels make rows that are nearly empty, and a table has 1,600 columns at most. |
| All labels in one JSON tag | A filter on a label would be a function of a text, and no layout or policy could name it. |
| **One table, with the metric as its last tag and a tag for each label** | chosen |

It is the shape of a table of readings, with the metric in the sensor's place, and it needs only that [tags can be added](added-tags.md).
The price is that every label's name widens every series' key. `?table=` keeps unlike sources apart.

## One path

Samples are not turned into text and parsed again, since line protocol cannot say NaN or carry every label's value. They are a second source of points for the code that saves lines.
So rights, growth, retention and the rule that a bad point costs no other are the same, and are written once.

Native and exponential histograms are refused rather than turned into buckets, whose bounds would change with each change of scale.
