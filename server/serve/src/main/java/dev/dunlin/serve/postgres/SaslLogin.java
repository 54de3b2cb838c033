package dev.dunlin.serve.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.dunlin.rows.wire.Backend;
import dev.dunlin.rows.wire.Frontend;
import dev.dunlin.rows.wire.Message;
import dev.dunlin.serve.login.ClientConnection;
import dev.dunlin.serve.login.Logins;
import dev.dunlin.serve.login.Principal;
import dev.dunlin.serve.login.ScramExchange;
import java.io.DataInputStream;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/** SCRAM in PostgreSQL's messages, between the start-up packet and the session. */
final class SaslLogin {
  private static final int MESSAGE_BYTES_MAX = 4096;

  private SaslLogin() {}

  static Principal run(String user, ClientConnection connection, Backend backend, Logins logins)
      throws IOException {
    Optional<byte[]> certificateHash = connection.certificateHash();
    if (certificateHash.isEmpty()) {
      return logins.unchecked(user);
    }
    backend.saslMechanisms(List.of(ScramExchange.BOUND, ScramExchange.UNBOUND));
    Message initial = next(connection, backend);
    String mechanism = initial.readString();
    String first = new String(Objects.requireNonNullElse(initial.readValue(), new byte[0]), UTF_8);
    ScramExchange scram =
        logins.begin(user, connection.host(), mechanism, first, certificateHash.get());
    backend.saslContinue(scram.challenge());
    ScramExchange.Proven proven = scram.finish(new String(next(connection, backend).body(), UTF_8));
    backend.saslFinal(proven.text());
    return proven.principal();
  }

  private static Message next(ClientConnection connection, Backend backend) throws IOException {
    backend.flush();
    DataInputStream input = new DataInputStream(connection.input());
    int type = input.readUnsignedByte();
    int length = input.readInt();
    if (type != 'p' || length < Integer.BYTES || length > MESSAGE_BYTES_MAX) {
      throw Message.violation("expected a SASL response");
    }
    return new Message('p', Frontend.readBody(input, length - Integer.BYTES));
  }
}
