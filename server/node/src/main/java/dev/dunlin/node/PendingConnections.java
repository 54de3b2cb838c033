package dev.dunlin.node;

import static java.util.Objects.requireNonNull;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import java.net.InetAddress;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/**
 * The connections that have not yet shown a right to be here. Each has little time. When there are
 * too many, the host that has the most loses its oldest, so a crowd pushes out only itself. It
 * lives on the port's loop.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Nothing follows from a failure to close.
final class PendingConnections {
  private final int placesMax;
  private final Duration stayMax;
  private final Map<Channel, Guest> guests = new HashMap<>();
  private final Map<InetAddress, SequencedSet<Channel>> byHost = new HashMap<>();

  private record Guest(InetAddress host, Future<?> timeout, ChannelFutureListener onClose) {}

  PendingConnections(int placesMax, Duration stayMax) {
    this.placesMax = placesMax;
    this.stayMax = stayMax;
  }

  void enter(Channel channel, InetAddress host) {
    if (guests.size() >= placesMax) {
      Tls.abort(Collections.max(byHost.values(), Comparator.comparingInt(Set::size)).getFirst());
    }
    Future<?> timeout =
        channel
            .eventLoop()
            .schedule(() -> Tls.abort(channel), stayMax.toNanos(), TimeUnit.NANOSECONDS);
    ChannelFutureListener onClose = _ -> leave(channel);
    guests.put(channel, new Guest(host, timeout, onClose));
    byHost.computeIfAbsent(host, _ -> new LinkedHashSet<>()).add(channel);
    channel.closeFuture().addListener(onClose);
  }

  void leave(Channel channel) {
    Guest guest = guests.remove(channel);
    if (guest != null) {
      guest.timeout().cancel(false);
      channel.closeFuture().removeListener(guest.onClose());
      Set<Channel> others = requireNonNull(byHost.get(guest.host()));
      others.remove(channel);
      if (others.isEmpty()) {
        byHost.remove(guest.host());
      }
    }
  }
}
