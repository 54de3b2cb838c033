# Avro and schema registries

**Problem.** A payment processor's topics are Avro under a registry. `format = 'avro'` was refused, JSON with a registry's header was rejected as bad UTF-32, and a nested field needed a `JSONB` column and a view.
Only the chosen options were built.

## Reading

| option | |
|---|---|
| A third decoder, from Avro straight to cells | Fastest. But each rule for JSON came from a wrong answer: omitted columns, unknown fields, markers, rounding, offsets, bad corrections. All would be written twice |
| Avro's schema resolution, with a reader's schema made from the table | It fills a missing field with a default in silence, which is the wipe that `partial` exists to stop |
| `GenericDatumReader`, and then JSON | It builds what a damaged record claims: six bytes can be an array of a billion nulls |
| **The library's schemas and binary decoder, written out as JSON** | One set of rules, with bounds on length and depth. It costs a second parse |

A schema that the registry lacks stalls the source. As a bad record, a wrong URL would move a whole topic to the rejects.
For the same reason a record with its schema's id in a Kafka header stalls it: that value has no prefix, and one that begins with a zero byte would be misread.

Debezium over Avro is refused. Its decoder tells a sent value from a filler by the converter's exact output, and no Avro converter was tried.

## Writing

A key's bytes hold its schema's id. Under a new id, a snapshot would write each row and then a tombstone for the old bytes of the same key, perhaps in another partition.
A consumer that decodes keys would lose rows, so the sink stalls. The key's schema therefore must not depend on the other columns, and an error's row goes there as JSON text.

## Speed

The second pass of one run of `KafkaSpeed`, with the broker, three nodes and the client on 4 cores of a busy machine. Rows have five columns.

| | records/s | the nodes' CPU for each |
|---|---|---|
| source, JSON | 470,000 | 6.8 µs |
| source, Avro | 158,000 | 19.2 µs |
| sink's snapshot, JSON | 312,000 | 8.3 µs |
| sink's snapshot, Avro | 355,000 | 7.4 µs |

## Against a real registry

`AvroTest` passed with Apicurio 2.3.1, one test at a time (`-Djunit.jupiter.execution.parallel.enabled=false`). Side by side, three got the status 500 from its own database as they registered schemas.
Its outages and refusals are tested only with the stand-in.

## Left to do

Debezium over Avro, Protobuf, ids in headers, aliases, other subject names, and OAuth or a client's certificate for the registry. `https` to a registry has no test.
