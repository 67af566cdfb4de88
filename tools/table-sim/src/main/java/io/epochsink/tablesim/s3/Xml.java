package io.epochsink.tablesim.s3;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.epochsink.tablesim.http.Response;
import java.io.ByteArrayInputStream;
import java.io.StringWriter;
import java.util.ArrayList;
import java.util.List;
import javax.xml.stream.XMLInputFactory;
import javax.xml.stream.XMLOutputFactory;
import javax.xml.stream.XMLStreamConstants;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;
import javax.xml.stream.XMLStreamWriter;

/** Builds the XML documents of S3 responses, and reads those of requests. */
final class Xml {
    private final StringWriter text = new StringWriter();
    private final XMLStreamWriter writer;

    Xml(String rootName) {
        try {
            writer = XMLOutputFactory.newDefaultFactory().createXMLStreamWriter(text);
            writer.writeStartDocument("UTF-8", "1.0");
            writer.writeStartElement(rootName);
        } catch (XMLStreamException e) {
            throw new IllegalStateException(e);
        }
    }

    /** Returns the text of each element called {@code name}, in document order. */
    static List<String> readElements(byte[] document, String name) {
        XMLInputFactory factory = XMLInputFactory.newDefaultFactory();
        factory.setProperty(XMLInputFactory.SUPPORT_DTD, false);
        List<String> values = new ArrayList<>();
        try {
            XMLStreamReader reader = factory.createXMLStreamReader(new ByteArrayInputStream(document));
            while (reader.hasNext()) {
                if (reader.next() == XMLStreamConstants.START_ELEMENT
                        && reader.getLocalName().equals(name)) {
                    values.add(reader.getElementText());
                }
            }
        } catch (XMLStreamException e) {
            throw new S3Error(400, "MalformedXML", String.valueOf(e.getMessage()));
        }
        return values;
    }

    Xml startElement(String name) {
        return write(() -> writer.writeStartElement(name));
    }

    Xml endElement() {
        return write(writer::writeEndElement);
    }

    Xml addElement(String name, Object value) {
        return startElement(name)
                .write(() -> writer.writeCharacters(value.toString()))
                .endElement();
    }

    Response toResponse(int status) {
        write(writer::writeEndDocument).write(writer::close);
        return Response.of(status, "application/xml", text.toString().getBytes(UTF_8));
    }

    private Xml write(WriteStep step) {
        try {
            step.run();
            return this;
        } catch (XMLStreamException e) {
            throw new IllegalStateException(e);
        }
    }

    private interface WriteStep {
        void run() throws XMLStreamException;
    }
}
