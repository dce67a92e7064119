package io.tallystream.simulation.runtime;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.runtime.Disk;
import io.tallystream.runtime.DiskFile;
import java.io.EOFException;
import java.io.IOException;
import java.nio.channels.ClosedChannelException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.zip.CRC32C;

/** One process's access to a {@link SimulatedDisk}. */
final class MountedDisk implements Disk {
  /** Unwinds the stack of a process that has stopped. */
  private static final class ProcessStoppedError extends Error {
    private static final long serialVersionUID = 1;

    ProcessStoppedError() {
      super("The simulated process has stopped", null, false, false);
    }
  }

  private final SimulatedDisk disk;
  private final SimulatedProcess process;
  private final Simulator simulator;

  MountedDisk(SimulatedDisk disk, SimulatedProcess process) {
    this.disk = disk;
    this.process = process;
    this.simulator = disk.simulator;
  }

  @Override
  public DiskFile openFile(String name) {
    beginCall();
    if (!disk.hasFile(name)) {
      beginUpdate();
      Inode inode = new Inode();
      disk.updateDirectory(entries -> entries.put(name, inode));
    }
    return new OpenFile(name, disk.getInode(name));
  }

  @Override
  public boolean hasFile(String name) {
    beginCall();
    return disk.hasFile(name);
  }

  @Override
  public List<String> listFiles() {
    beginCall();
    return disk.listFiles();
  }

  @Override
  public void renameFile(String sourceName, String targetName) throws IOException {
    beginUpdate();
    if (!disk.hasFile(sourceName)) {
      throw new NoSuchFileException(sourceName);
    }
    Inode inode = disk.getInode(sourceName);
    disk.updateDirectory(
        entries -> {
          entries.remove(sourceName, inode);
          entries.put(targetName, inode);
        });
  }

  @Override
  public void deleteFile(String name) {
    beginUpdate();
    disk.updateDirectory(entries -> entries.remove(name));
  }

  @Override
  public void syncDirectory() throws IOException {
    beginSync();
    if (disk.drawSyncFailure()) {
      throw disk.createFailure("sync_failure", ".");
    }
    disk.syncDirectory();
  }

  @Override
  public boolean hasChangeTimes() {
    return disk.getChangeTimeNanos() != 0;
  }

  @Override
  public long getChangeTimeNanos(String name) {
    return disk.getChangeTimeNanos();
  }

  @Override
  public long getUsableBytes() {
    beginCall();
    return disk.getUsableBytes();
  }

  private void beginCall() {
    if (!process.isRunning()) {
      throw new ProcessStoppedError();
    }
    blockCaller(disk.getRemainingStallMicros());
  }

  private void beginUpdate() {
    if (process.isRunning()) {
      disk.crashIfScheduled();
    }
    beginCall();
  }

  private void beginSync() {
    beginUpdate();
    blockCaller(disk.drawLatencyMicros());
  }

  private void transferBytes(int byteCount) {
    long startMicros = simulator.getActionMicros();
    if (simulator.blockedMicros < SimulatedProcess.MAX_TASK_MICROS) {
      long waitMicros = disk.bandwidth.reserveTransfer(startMicros, byteCount) - startMicros;
      blockCaller(Math.min(waitMicros, SimulatedProcess.MAX_TASK_MICROS));
    }
  }

  private void blockCaller(long durationMicros) {
    if (simulator.currentThread != null) {
      simulator.blockedMicros += durationMicros;
    }
  }

  private final class OpenFile implements DiskFile {
    private final String name;
    private final Inode inode;
    private boolean closed;

    OpenFile(String name, Inode inode) {
      this.name = name;
      this.inode = inode;
    }

    @Override
    public long getSize() throws IOException {
      beginCall();
      checkOpen();
      return inode.getSize();
    }

    @Override
    public void readBytes(long position, byte[] target, int offset, int length) throws IOException {
      long size = getSize();
      if (length == 0) {
        return;
      }
      if (position + length > size) {
        throw new EOFException(
            "file=%s: position=%d + length=%d exceeds size=%d"
                .formatted(name, position, length, size));
      }
      transferBytes(length);
      disk.checkReadable(name, position, length);
      inode.readBytes((int) position, target, offset, length);
    }

    @Override
    public void writeBytes(long position, ByteSlice source) throws IOException {
      beginUpdate();
      checkOpen();
      transferBytes(source.length());
      int start = Math.toIntExact(position);
      CRC32C checksum = new CRC32C();
      checksum.update(source.array(), source.offset(), source.length());
      simulator.addToTraceHash(checksum.getValue());
      long excessBytes = position + source.length() - inode.getSize() - disk.getUsableBytes();
      if (excessBytes > 0) {
        writePrefix(start, source, (int) Math.max(0, source.length() - excessBytes));
        throw disk.createFailure("no_space_left", name);
      }
      if (disk.drawWriteFailure()) {
        writePrefix(start, source, simulator.getRandom().nextInt(source.length() + 1));
        throw disk.createFailure("write_failure", name);
      }
      writePrefix(start, source, source.length());
    }

    @Override
    public void truncate(long size) throws IOException {
      beginUpdate();
      checkOpen();
      if (size < inode.getSize()) {
        inode.truncate((int) size);
      }
    }

    @Override
    public void sync() throws IOException {
      beginSync();
      checkOpen();
      if (disk.drawSyncFailure()) {
        inode.syncPartially(simulator.getRandom());
        throw disk.createFailure("sync_failure", name);
      }
      inode.sync();
    }

    @Override
    public void close() {
      closed = true;
    }

    private void writePrefix(int position, ByteSlice source, int length) {
      if (length > 0) {
        inode.writeBytes(position, source.slice(0, length));
      }
    }

    private void checkOpen() throws ClosedChannelException {
      if (closed) {
        throw new ClosedChannelException();
      }
    }
  }
}
