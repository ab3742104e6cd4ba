import com.google.protobuf.ByteString;
import io.lhstore.protocol.wire.*;
import io.lhstore.transport.*;
import io.lhstore.transport.link.*;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.*;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.*;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Many nodes on one thread, with the rows in a map, to time clients and agents by themselves. Each connection's answers leave
 * after a random delay. It keeps only the last version of a key. Arguments: first port, nodes, the longest delay in µs.
 */
public class StandInNodes {
    record Version(ByteString value, long commit) {}

    static final int BUCKETS = 1024;
    static final Map<ByteString, Version> rows = new HashMap<>();
    static final Map<ByteString, Long> locks = new HashMap<>();
    static final Map<Long, List<Request>> writes = new HashMap<>();
    static final Map<Long, Long> commits = new LinkedHashMap<>() {
        protected boolean removeEldestEntry(Map.Entry<Long, Long> eldest) { return size() > 200_000; }
    };
    static final Random random = new Random(1);
    static long next = System.currentTimeMillis() << 20;
    static int delay;
    static Table table;
    static final PacedLoop loop = new PacedLoop(new DefaultThreadFactory("stand-in")) {
        protected int clients() { return 0; }
        protected void endTurn() {}
    };

    public static void main(String[] args) {
        int port = Integer.parseInt(args[0]), nodes = Integer.parseInt(args[1]);
        delay = Integer.parseInt(args[2]);
        Table.Builder all = Table.newBuilder().setVersion(1).setBuckets(BUCKETS).setFeatureLevel(7)
                .setParameters(Parameters.newBuilder().setCluster(77).setReplicas(1));
        for (int group = -2; group < BUCKETS; group++) {
            all.addPlacements(Placement.newBuilder().setGroup(group).setVersion(1).addReplicas(1 + (group + 2) % nodes));
        }
        for (int i = 0; i < nodes; i++) {
            int id = i + 1;
            all.addMembers(Member.newBuilder().setId(id).setAddress("127.0.0.1:" + (port + i)));
            new ServerBootstrap().group(loop).channel(Transport.serverChannel()).childHandler(new ChannelInitializer<>() {
                protected void initChannel(Channel channel) {
                    Transport.tune(channel);
                    channel.pipeline().addLast(new Greeting(id));
                }
            }).bind("127.0.0.1", port + i).syncUninterruptibly();
        }
        table = all.build();
    }

    static class Greeting extends ChannelInboundHandlerAdapter {
        final int id;
        final List<Runnable> due = new ArrayList<>();

        Greeting(int id) { this.id = id; }

        public void channelRead(ChannelHandlerContext context, Object bytes) {
            Channel channel = context.channel();
            if (((ByteBuf) bytes).getByte(0) == Trunk.FIRST_BYTE) {
                TrunkChannel trunk = new TrunkChannel(loop, this);
                trunk.carry(socket -> new Gateway(socket) {
                    protected Client admit(Way way, String address, String subject) {
                        return new Client() {
                            public void arrived(Frame frame, int size) { serve(frame, way::send); }
                            public void left(int size) {}
                            public void closed() {}
                        };
                    }
                });
                context.pipeline().addLast(trunk);
            } else {
                context.pipeline().addLast(new FrameEncoder(), new FrameDecoder(), new SimpleChannelInboundHandler<Frame>() {
                    public void handlerAdded(ChannelHandlerContext c) { sender = new FrameSender(channel, (a, b, f) -> {}); }
                    FrameSender sender;
                    protected void channelRead0(ChannelHandlerContext c, Frame frame) {
                        serve(frame, answer -> { sender.add(answer); sender.flush(); });
                    }
                    public void exceptionCaught(ChannelHandlerContext c, Throwable t) { c.close(); }
                });
            }
            context.fireChannelRead(bytes);
            context.pipeline().remove(this);
        }

        void serve(Frame frame, Consumer<Frame> back) {
            Frame.Builder answers = header();
            for (Request request : frame.getRequestsList()) {
                Response.Builder answer = answer(request).setId(request.getId());
                if (request.getTimestamps().getPreview()) {
                    back.accept(header().addResponses(answer.clone().setCode(Response.Code.PREVIEW)).build());
                }
                if (request.getId() != 0) answers.addResponses(answer);
            }
            if (answers.getResponsesCount() == 0) return;
            if (delay == 0) { back.accept(answers.build()); return; }
            if (due.isEmpty()) {
                loop.schedule(() -> { due.forEach(Runnable::run); due.clear(); },
                        delay / 2 + random.nextInt(delay / 2), TimeUnit.MICROSECONDS);
            }
            due.add(() -> back.accept(answers.build()));
        }

        Frame.Builder header() {
            return Frame.newBuilder().setCluster(77).setFrom(id).setBuckets(BUCKETS).setTableVersion(1).setSupportedLevel(7).setClusterLevel(7);
        }
    }

    static Response.Builder answer(Request request) {
        Response.Builder answer = Response.newBuilder();
        long start = request.getTimestamp();
        switch (request.getOperationCase()) {
            case FETCH_TABLE -> answer.setTable(table);
            case TIMESTAMPS -> answer.setTimestamp((next += request.getTimestamps().getCount()) - request.getTimestamps().getCount());
            case GET -> { if (rows.get(request.getKey()) instanceof Version found) answer.setValue(found.value); }
            case PREWRITE -> {
                if (conflicts(request.getKey(), start)) return answer.setCode(Response.Code.CONFLICT);
                locks.put(request.getKey(), start);
                writes.computeIfAbsent(start, s -> new ArrayList<>()).add(request);
                answer.setTimestamp(1).setMayLinger(true);
            }
            case COMMIT, ROLLBACK -> {
                for (Request write : Objects.requireNonNullElse(writes.remove(start), List.<Request>of())) {
                    locks.remove(write.getKey());
                    if (request.hasCommit()) rows.put(write.getKey(), new Version(write.getPrewrite().getValue(), next++));
                }
                commits.putIfAbsent(start, request.getCommit().getCommit());
                answer.setTimestamp(request.getCommit().getCommit());
            }
            case CHECK -> {
                if (commits.getOrDefault(start, 0L) == 0) return answer.setCode(Response.Code.ROLLED_BACK);
                answer.setTimestamp(commits.get(start));
            }
            case COORDINATE -> {
                Coordinate order = request.getCoordinate();
                answer.setTimestamp(order.hasRead() && start != 0 ? start : next++);
                for (KeyName key : order.getRead().getKeysList()) {
                    Coordinated.Found.Builder found = answer.getCoordinatedBuilder().addFoundBuilder();
                    if (rows.get(key.getEncoded()) instanceof Version version) found.setValue(version.value);
                }
                for (Coordinate.Write write : order.getCommit().getWritesList()) {
                    if (conflicts(write.getKey().getEncoded(), start)) return answer.setCode(Response.Code.CONFLICT);
                }
                if (order.hasCommit()) commits.put(start, answer.getTimestamp());
                order.getCommit().getWritesList().forEach(write -> rows.put(write.getKey().getEncoded(), new Version(write.getValue(), answer.getTimestamp())));
            }
            default -> {}
        }
        return answer;
    }

    static boolean conflicts(ByteString key, long start) {
        return commits.containsKey(start) || locks.getOrDefault(key, start) != start || (rows.get(key) instanceof Version found && found.commit > start);
    }
}
