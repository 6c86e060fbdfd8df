// Reads an MCAP file with the libraries that Foxglove uses, as a stream and through its index, and
// decodes every message with its embedded schema. Prints the metadata and each topic's messages.
// Usage: node check_file.js FILE
"use strict";

const assert = require("node:assert/strict");
const { readFileSync } = require("node:fs");
const { McapIndexedReader, McapStreamReader } = require("@mcap/core");
const protobuf = require("protobufjs");
const { FileDescriptorSet } = require("protobufjs/ext/descriptor");

function readRecords(content) {
  const reader = new McapStreamReader({ validateCrcs: true });
  reader.append(content);
  const records = [];
  for (let record; (record = reader.nextRecord()); ) {
    records.push(record);
  }
  assert(reader.done());
  return records;
}

function checkSummaryOffsets(content, reader) {
  assert(reader.summaryOffsetsByOpcode.size > 0);
  for (const { groupOpcode, groupStart, groupLength } of reader.summaryOffsetsByOpcode.values()) {
    let offset = groupStart;
    while (offset < groupStart + groupLength) {
      assert.equal(content[Number(offset)], groupOpcode);
      offset += 9n + content.readBigUInt64LE(Number(offset) + 1);
    }
    assert.equal(offset, groupStart + groupLength);
  }
}

async function readTopic(reader, channel, records) {
  const schema = reader.schemasById.get(channel.schemaId);
  assert.deepEqual([schema.encoding, channel.messageEncoding], ["protobuf", "protobuf"]);
  const root = protobuf.Root.fromDescriptor(FileDescriptorSet.decode(schema.data));
  root.resolveAll();
  const type = root.lookupType(schema.name);
  const messages = [];
  for await (const message of reader.readMessages({ topics: [channel.topic] })) {
    messages[message.sequence] = message;
  }
  const describeMessage = (message) => [message.logTime, Buffer.from(message.data)];
  assert.deepEqual(
    messages.map(describeMessage),
    records.filter((record) => record.type === "Message" && record.channelId === channel.id)
      .map(describeMessage));
  assert.equal(reader.statistics.channelMessageCounts.get(channel.id), BigInt(messages.length));
  return messages.map((message) => type.decode(message.data).toJSON());
}

async function checkFile(path) {
  const content = readFileSync(path);
  const records = readRecords(content);
  const reader = await McapIndexedReader.Initialize({
    readable: {
      size: async () => BigInt(content.length),
      read: async (offset, size) => content.subarray(Number(offset), Number(offset + size)),
    },
  });
  checkSummaryOffsets(content, reader);
  assert.equal(reader.statistics.chunkCount, reader.chunkIndexes.length);
  const result = { chunkCount: reader.chunkIndexes.length, metadata: {}, topics: {} };
  for await (const { metadata } of reader.readMetadata({ name: "fleetbrain" })) {
    result.metadata = Object.fromEntries(metadata);
  }
  for (const channel of reader.channelsById.values()) {
    result.topics[channel.topic] = await readTopic(reader, channel, records);
  }
  console.log(JSON.stringify(result));
}

checkFile(process.argv[2]);
