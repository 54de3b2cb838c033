package dev.dunlin.brokers;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.io.DecoderFactory;
import org.apache.avro.io.EncoderFactory;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** Writes and reads records as a registry's serializers do. Single quotes stand for double ones. */
record AvroTopics(Rig rig, String registry) {
  /** Ends a connector's options. */
  String options() {
    return ", schema_registry = '%s', schema_registry_username = 'ann', schema_registry_password = 'hunter2'"
        .formatted(registry);
  }

  /** {@code more} has the request's other fields. */
  int register(String subject, String schema, String more) throws Exception {
    ObjectNode body = (ObjectNode) JsonMapper.shared().readTree(Rig.json("{" + more + "}"));
    return ask(request("/subjects/" + subject + "/versions")
            .header("Content-Type", "application/vnd.schemaregistry.v1+json")
            .POST(
                HttpRequest.BodyPublishers.ofString(
                    body.put("schema", Rig.json(schema)).toString())))
        .path("id")
        .intValue();
  }

  /** Registers the schema, and takes the value in Avro's own JSON encoding. */
  byte[] avro(String subject, String schema, String value) throws Exception {
    return avro(register(subject, schema, ""), schema, value);
  }

  static byte[] avro(int id, String schema, String value) throws IOException {
    Schema parsed = new Schema.Parser().parse(Rig.json(schema));
    Object datum =
        new GenericDatumReader<>(parsed)
            .read(null, DecoderFactory.get().jsonDecoder(parsed, Rig.json(value)));
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    new GenericDatumWriter<>(parsed)
        .write(datum, EncoderFactory.get().directBinaryEncoder(bytes, null));
    return framed(id, bytes.toByteArray());
  }

  static byte[] framed(int id, byte[] body) {
    return ByteBuffer.allocate(5 + body.length).put((byte) 0).putInt(id).put(body).array();
  }

  void send(String topic, byte[] key, byte[] value) throws Exception {
    try (KafkaProducer<byte[], byte[]> producer =
        new KafkaProducer<>(
            Map.of("bootstrap.servers", rig.brokers.addresses()),
            new ByteArraySerializer(),
            new ByteArraySerializer())) {
      producer.send(new ProducerRecord<>(topic, 0, key, value)).get();
    }
  }

  /** The committed records of the first partition, as the library shows them, with no versions. */
  List<String> read(String topic) throws Exception {
    Map<String, Object> settings =
        Map.of(
            "bootstrap.servers",
            rig.brokers.addresses(),
            "isolation.level",
            "read_committed",
            "auto.offset.reset",
            "earliest");
    TopicPartition first = new TopicPartition(topic, 0);
    List<String> records = new ArrayList<>();
    try (KafkaConsumer<byte[], byte[]> consumer =
        new KafkaConsumer<>(settings, new ByteArrayDeserializer(), new ByteArrayDeserializer())) {
      consumer.assign(List.of(first));
      long end = consumer.endOffsets(List.of(first)).get(first);
      while (consumer.position(first) < end) {
        for (ConsumerRecord<byte[], byte[]> record : consumer.poll(Duration.ofMillis(100))) {
          records.add(
              show(record.key()) + " " + (record.value() == null ? "gone" : show(record.value())));
        }
      }
    }
    return records;
  }

  private String show(byte[] framed) throws Exception {
    String schema =
        ask(request("/schemas/ids/" + ByteBuffer.wrap(framed).getInt(1))).path("schema").asString();
    return new GenericDatumReader<>(new Schema.Parser().parse(schema))
        .read(null, DecoderFactory.get().binaryDecoder(framed, 5, framed.length - 5, null))
        .toString()
        .replaceAll("\"_(query_)?version\": \\d+, |, \"_(error|reset)\": null|\"", "");
  }

  private HttpRequest.Builder request(String path) {
    return HttpRequest.newBuilder(URI.create(registry + path))
        .header("Authorization", StandInRegistry.LOGIN);
  }

  private static JsonNode ask(HttpRequest.Builder request) throws Exception {
    try (HttpClient client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      HttpResponse<String> response =
          client.send(request.build(), HttpResponse.BodyHandlers.ofString());
      assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
      return JsonMapper.shared().readTree(response.body());
    }
  }
}
