package io.lhstore.server.os;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/** Where nodes that share cores tell each other which ones their loops have taken. */
interface CoreClaims {
    /** For a node that knows of no others. */
    CoreClaims ALONE = new CoreClaims() {
        @Override
        public long loops() {
            return 0;
        }

        @Override
        public boolean take(int core) {
            return true;
        }

        @Override
        public void giveBack(int core) {}

        @Override
        public BitSet ofOthers(BitSet among) {
            return new BitSet();
        }
    };

    /** How many all the nodes have, or 0 if nobody has said. */
    long loops() throws IOException;

    /** False if another node has it. */
    boolean take(int core) throws IOException;

    void giveBack(int core) throws IOException;

    BitSet ofOthers(BitSet among) throws IOException;

    /** The file has a byte for each loop. A claim is a lock at the core's offset, so it ends with its process. */
    final class InFile implements CoreClaims {
        private final FileChannel file;
        private final Map<Integer, FileLock> own = new HashMap<>();

        InFile(Path path) throws IOException {
            file = FileChannel.open(path, CREATE, READ, WRITE);
        }

        @Override
        public long loops() throws IOException {
            return file.size();
        }

        @Override
        public boolean take(int core) throws IOException {
            FileLock lock = file.tryLock(core, 1, false);
            if (lock != null) {
                own.put(core, lock);
            }
            return lock != null;
        }

        @Override
        public void giveBack(int core) throws IOException {
            FileLock lock = own.remove(core);
            if (lock != null) {
                lock.release();
            }
        }

        @Override
        public BitSet ofOthers(BitSet among) throws IOException {
            BitSet taken = new BitSet();
            for (int core :
                    among.stream().filter(each -> !own.containsKey(each)).toArray()) {
                try (FileLock trial = file.tryLock(core, 1, true)) {
                    taken.set(core, trial == null);
                }
            }
            return taken;
        }
    }
}
