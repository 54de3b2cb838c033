package dev.dunlin.serve.direct;

import dev.dunlin.client.protocol.Frames;
import dev.dunlin.client.protocol.Request;
import dev.dunlin.client.protocol.Response;
import dev.dunlin.core.MalformedException;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.WireReader;
import dev.dunlin.serve.login.ClientConnection;
import dev.dunlin.serve.login.Logins;
import dev.dunlin.serve.login.Principal;
import dev.dunlin.serve.login.ScramExchange;
import java.io.IOException;
import java.util.Optional;

/** The login of the Java client, between its start packet and its hello. */
public final class DirectLogin {
  private DirectLogin() {}

  /** Throws a refusal once the client has been told of it. */
  public static Principal run(ClientConnection connection, Logins logins) throws IOException {
    try {
      Optional<byte[]> certificateHash = connection.certificateHash();
      if (certificateHash.isEmpty()) {
        return logins.anonymous();
      }
      Request.LogIn first = next(connection);
      ScramExchange scram =
          logins.begin(
              first.user(),
              connection.host(),
              ScramExchange.BOUND,
              first.text(),
              certificateHash.get());
      send(new Response.Challenge(scram.challenge()), connection);
      ScramExchange.Proven proven = scram.finish(next(connection).text());
      send(new Response.Challenge(proven.text()), connection);
      return proven.principal();
    } catch (SqlException refusal) {
      send(new Response.Failed(refusal), connection);
      throw refusal;
    }
  }

  private static Request.LogIn next(ClientConnection connection) throws IOException {
    try {
      WireReader frame = new WireReader(Frames.read(connection.input(), Frames.LOGIN_BYTES_MAX));
      if (frame.readLong() == 0 && Request.decode(frame) instanceof Request.LogIn step) {
        return step;
      }
      throw new SqlException(SqlState.LOGIN_REFUSED, "a client must log in first");
    } catch (MalformedException e) {
      throw new SqlException(SqlState.PROTOCOL_VIOLATION, "malformed login: " + e.getMessage());
    }
  }

  private static void send(Response response, ClientConnection connection) throws IOException {
    Frames.write(response.encode(0), connection.output());
    connection.output().flush();
  }
}
