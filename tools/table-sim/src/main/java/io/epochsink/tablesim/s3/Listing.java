package io.epochsink.tablesim.s3;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.epochsink.tablesim.http.Json;
import io.epochsink.tablesim.http.Response;
import io.epochsink.tablesim.store.ObjectStore;
import io.epochsink.tablesim.store.StoredObject;
import java.net.URLEncoder;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One ListObjectsV2 request. Each shard lists one page of its own keys, and the receiving shard merges them. */
final class Listing {
    private static final int MAX_PAGE_SIZE = 1_000;

    private final S3Request request;
    private final String prefix;
    private final String delimiter;
    private final int pageSize;

    /** An object, or a common prefix if {@code entityTag} is null. */
    record Item(
            String key,
            int size,
            long modifiedAtMillis,
            @Nullable String entityTag) {}

    Listing(S3Request request) {
        if (!request.hasParameter("list-type")) {
            throw request.createUnsupportedError();
        }
        this.request = request;
        this.prefix = getParameter("prefix");
        this.delimiter = getParameter("delimiter");
        this.pageSize = Math.min(
                MAX_PAGE_SIZE,
                request.http().getParameter("max-keys").map(Integer::parseInt).orElse(MAX_PAGE_SIZE));
        if (pageSize < 0) {
            throw new IllegalArgumentException("max-keys is " + pageSize + ", expected at least 0");
        }
    }

    /** Returns up to one item more than a page, which shows whether the listing is truncated. */
    List<Item> listLocalItems(ObjectStore store) {
        String bucketPrefix = request.bucket() + "/";
        NavigableMap<String, StoredObject> objects = store.listObjects(bucketPrefix + prefix);
        String token = getParameter("continuation-token");
        String cursor = token.isEmpty()
                ? getParameter("start-after")
                : new String(Base64.getUrlDecoder().decode(token), UTF_8);
        List<Item> items = new ArrayList<>();
        while (items.size() <= pageSize) {
            Map.Entry<String, StoredObject> entry = objects.higherEntry(bucketPrefix + cursor);
            if (entry == null) {
                break;
            }
            String key = entry.getKey().substring(bucketPrefix.length());
            StoredObject object = entry.getValue();
            int delimiterIndex = delimiter.isEmpty() ? -1 : key.indexOf(delimiter, prefix.length());
            Item item = delimiterIndex < 0
                    ? new Item(key, object.getSize(), object.getModifiedAtMillis(), object.getEntityTag())
                    : new Item(key.substring(0, delimiterIndex + delimiter.length()), 0, 0, null);
            items.add(item);
            cursor = getCursorAfter(item);
        }
        return items;
    }

    Response mergeItems(List<Item> localItems, List<Response> peerResponses) {
        Map<String, Item> itemsByKey = new TreeMap<>();
        Stream.concat(
                        localItems.stream(),
                        peerResponses.stream()
                                .flatMap(response -> Stream.of(Json.parse(response.copyBody(), Item[].class))))
                .forEach(item -> itemsByKey.put(item.key(), item));
        List<Item> page = itemsByKey.values().stream().limit(pageSize).toList();
        boolean isTruncated = pageSize > 0 && itemsByKey.size() > pageSize;
        Xml xml = new Xml("ListBucketResult")
                .addElement("Name", request.bucket())
                .addElement("Prefix", encodeKey(prefix))
                .addElement("KeyCount", page.size())
                .addElement("MaxKeys", pageSize)
                .addElement("IsTruncated", isTruncated);
        if (request.hasParameter("encoding-type")) {
            xml.addElement("EncodingType", "url");
        }
        if (isTruncated) {
            xml.addElement(
                    "NextContinuationToken",
                    Base64.getUrlEncoder()
                            .encodeToString(
                                    getCursorAfter(page.get(pageSize - 1)).getBytes(UTF_8)));
        }
        for (Item item : page) {
            if (item.entityTag() != null) {
                xml.startElement("Contents")
                        .addElement("Key", encodeKey(item.key()))
                        .addElement("LastModified", Instant.ofEpochMilli(item.modifiedAtMillis()))
                        .addElement("ETag", item.entityTag())
                        .addElement("Size", item.size())
                        .addElement("StorageClass", "STANDARD")
                        .endElement();
            }
        }
        for (Item item : page) {
            if (item.entityTag() == null) {
                xml.startElement("CommonPrefixes")
                        .addElement("Prefix", encodeKey(item.key()))
                        .endElement();
            }
        }
        return xml.toResponse(200).withKeyCount(page.size());
    }

    private static String getCursorAfter(Item item) {
        return item.entityTag() == null ? item.key() + Character.MAX_VALUE : item.key();
    }

    private String encodeKey(String key) {
        return request.hasParameter("encoding-type") ? URLEncoder.encode(key, UTF_8) : key;
    }

    private String getParameter(String name) {
        return request.http().getParameter(name).orElse("");
    }
}
